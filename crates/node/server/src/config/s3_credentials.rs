//! The credentials of a bucket. Their file is read before each request, so they can rotate while the node runs.

use std::path::PathBuf;
use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use serde::Deserialize;

/// The file that the configuration names.
#[derive(Clone, Debug)]
pub(super) enum CredentialFile {
    /// A file with only the secret key.
    SecretKey { path: PathBuf, access_key_id: String },
    /// A file with [`ProcessCredentials`].
    Json(PathBuf),
}

/// The output of `aws configure export-credentials`, and of any other `credential_process`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ProcessCredentials {
    access_key_id: String,
    secret_access_key: String,
    session_token: Option<String>,
}

impl CredentialFile {
    /// Reads the file. The error names its key in `node.toml`, and quotes nothing of its content.
    pub fn read_credential(&self) -> Result<AwsCredential, String> {
        let (key, path) = match self {
            Self::SecretKey { path, .. } => ("secret_access_key_file", path),
            Self::Json(path) => ("credentials_file", path),
        };
        let describe = |cause: String| format!("`{key}` {}: {cause}", path.display());
        let text = cbb_api::read_secret_file(path).map_err(|error| describe(error.to_string()))?;
        let text = text.trim_start_matches('\u{feff}').trim();
        let credential = match self {
            Self::SecretKey { access_key_id, .. } => {
                AwsCredential { key_id: access_key_id.clone(), secret_key: text.to_owned(), token: None }
            }
            Self::Json(_) => {
                let ProcessCredentials { access_key_id, secret_access_key, session_token } = serde_json::from_str(text)
                    .map_err(|_| {
                        describe("expected JSON with AccessKeyId, SecretAccessKey and an optional SessionToken".into())
                    })?;
                let token = session_token.filter(|token| !token.is_empty());
                AwsCredential { key_id: access_key_id, secret_key: secret_access_key, token }
            }
        };
        let is_invalid = |value: &String| value.is_empty() || value.contains(char::is_control);
        if is_invalid(&credential.key_id)
            || is_invalid(&credential.secret_key)
            || credential.token.iter().any(is_invalid)
        {
            return Err(describe("a credential is empty, or has a line break or another control character".into()));
        }
        Ok(credential)
    }
}

#[async_trait::async_trait]
impl CredentialProvider for CredentialFile {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let file = self.clone();
        let result = tokio::task::spawn_blocking(move || file.read_credential()).await?;
        result.map(Arc::new).map_err(|cause| object_store::Error::Generic { store: "S3", source: cause.into() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_request_gets_the_current_content_and_no_error_quotes_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("credentials.json");
        let provider = CredentialFile::Json(path.clone());
        for token in ["first", "second"] {
            let text = format!(
                "\u{feff}{{\"Version\": 1, \"AccessKeyId\": \"a\", \"SecretAccessKey\": \"b\", \"SessionToken\": \"{token}\"}}\r\n"
            );
            cbb_api::write_secret_file(&path, text.as_bytes()).unwrap();
            assert_eq!(provider.get_credential().await.unwrap().token.as_deref(), Some(token));
        }
        for text in ["\"hunter2\"", r#"{"AccessKeyId": "a", "SecretAccessKey": "hunter2\n"}"#] {
            cbb_api::write_secret_file(&path, text.as_bytes()).unwrap();
            let message = provider.get_credential().await.unwrap_err().to_string();
            assert!(message.contains("`credentials_file`") && !message.contains("hunter2"), "{message}");
        }
    }
}
