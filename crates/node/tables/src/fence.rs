//! Keeps a writer that was paused from publishing a row that has expired meanwhile.
//!
//! A writer uploads a file under a staging name, then confirms that none of its rows has expired, and then renames it. A
//! writer that enforces an expiry first deletes all staged files. So an expiry either precedes the confirmation, or its
//! enforcement sees the renamed file, or the rename fails. This needs no conditional write, which a directory lacks.

use cbb_archive::PlainObjects;

use crate::TableError;

/// It is outside the table, whose listings would otherwise pass over the delete marker of each staged file.
fn get_staging_directory(site_prefix: &str) -> String {
    format!("staging/{}", site_prefix.replace('%', "="))
}

/// Replaces the file at `path` by `bytes`, if `confirm` returns true after their upload. Returns the result of `confirm`.
/// `upload_id` must be random.
pub(crate) async fn publish_file(
    objects: &PlainObjects,
    (site_prefix, upload_id): (&str, u64),
    path: &str,
    bytes: Vec<u8>,
    confirm: impl Future<Output = Result<bool, TableError>>,
) -> Result<bool, TableError> {
    let (directory, name) = (get_staging_directory(site_prefix), format!("{upload_id:016x}"));
    let staging_path = objects.write_temporary(&directory, &name, bytes).await?;
    let result = confirm.await;
    match result {
        Ok(true) => objects.rename(&staging_path, path).await?,
        _ => objects.delete(&staging_path).await?,
    }
    result
}

/// Fails each [`publish_file`] of the site that has started its confirmation and has not renamed its file.
pub(crate) async fn cancel_publications(objects: &PlainObjects, site_prefix: &str) -> Result<(), TableError> {
    Ok(objects.delete_temporaries(&get_staging_directory(site_prefix)).await?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::ObjectStoreExt;

    use super::*;

    #[tokio::test]
    async fn paused_writer_replaces_no_file_after_an_expiry() {
        let store = Arc::new(object_store::memory::InMemory::new());
        store.put(&"fleet/identity/0000000000000001".into(), Vec::new().into()).await.unwrap();
        let objects = PlainObjects::new(cbb_archive::Backend::new_shared(store, "fleet"), || Some(1)).unwrap();
        let path = "site/date=2027-01-08/part-0.parquet";
        let enforce_expiry = async || {
            cancel_publications(&objects, "site").await.unwrap();
            assert!(publish_file(&objects, ("site", 2), path, b"kept".into(), async { Ok(true) }).await.unwrap());
        };
        // The pause is before the confirmation, and then between the confirmation and the rename.
        for is_confirmed in [false, true] {
            let confirm = async {
                enforce_expiry().await;
                Ok(is_confirmed)
            };
            let result = publish_file(&objects, ("site", 1), path, b"kept and expired".into(), confirm).await;
            assert_eq!(result.ok(), (!is_confirmed).then_some(false));
            assert_eq!(objects.list("site").await.unwrap(), [(path.to_owned(), 4)]);
            assert_eq!(objects.list("staging").await.unwrap(), []);
        }
    }
}
