//! A timestamp authority made with the `openssl` command.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

pub struct OpensslAuthority(TempDir);

impl OpensslAuthority {
    /// `key_options` follow `-newkey`. `settings` are further lines of the `tsa` configuration.
    pub fn new(key_options: &str, settings: &str) -> Self {
        let authority = Self(TempDir::new().unwrap());
        authority.run_openssl(&format!(
            "req -x509 -newkey {key_options} -nodes -keyout key.pem -out certificate.pem -subj /CN=authority \
             -addext extendedKeyUsage=critical,timeStamping"
        ));
        let configuration = format!(
            "[tsa]\ndefault_tsa = authority\n[authority]\nserial = serial\nsigner_cert = certificate.pem\n\
             signer_key = key.pem\ndefault_policy = 1.2.3.4\ndigests = sha256\n{settings}\n"
        );
        std::fs::write(authority.0.path().join("tsa.cnf"), configuration).unwrap();
        std::fs::write(authority.0.path().join("serial"), "01\n").unwrap();
        authority
    }

    pub fn get_certificate_path(&self) -> PathBuf {
        self.0.path().join("certificate.pem")
    }

    /// Answers a DER `TimeStampReq`.
    pub fn answer_request(&self, request: &[u8]) -> Vec<u8> {
        std::fs::write(self.0.path().join("request.der"), request).unwrap();
        self.run_openssl("ts -reply -config tsa.cnf -queryfile request.der")
    }

    pub fn run_openssl(&self, arguments: &str) -> Vec<u8> {
        let output = Command::new("openssl")
            .args(arguments.split_whitespace())
            .current_dir(self.0.path())
            .output()
            .expect("openssl is installed");
        assert!(output.status.success(), "openssl {arguments}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }
}
