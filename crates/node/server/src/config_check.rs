//! Checks what `node.toml` refers to, for `cbb node --check` and before every start.

use crate::certificates::load_public_certificate;
use crate::config::{NodeConfig, NodeConfigError};
use crate::webhook::WebhookClient;
use crate::{NodeIdentity, StartError};

/// Reads each file that `config` names, and builds each client that it describes. It changes nothing and sends no request.
pub fn check_config(config: &NodeConfig, identity: &NodeIdentity) -> Result<(), StartError> {
    let describe_archive_error = |error| NodeConfigError::for_key("archive", error);
    config.archive.create_backend(&config.data_directory, identity.membership.fleet).map_err(describe_archive_error)?;
    config.archive.create_mirror_backend(identity.membership.fleet).map_err(describe_archive_error)?;
    WebhookClient::new(config.webhook.as_ref())?;
    config.http.public.as_ref().map(load_public_certificate).transpose()?;
    crate::certificates::issue_certificate(&identity.membership, config.http.extra_hosts.clone())
        .map_err(|error| NodeConfigError::for_key("http.extra_hosts", error))?;
    let mut ancestors = config.data_directory.ancestors();
    if let Some(path) = ancestors.find(|path| path.exists()).filter(|path| !path.is_dir()) {
        return Err(NodeConfigError::for_key("data_directory", format!("{} is not a directory", path.display())).into());
    }
    Ok(())
}
