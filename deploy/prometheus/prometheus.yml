# Scrapes a three-node cluster. Create the two files beside this one:
#   cbb token create prometheus --role monitor --expires-in 365d > cbb.token
#   sed -n '/BEGIN CERTIFICATE/,/END CERTIFICATE/p' client.toml > cbb-ca.pem
global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: cbb
    scheme: https
    authorization:
      credentials_file: cbb.token
    tls_config:
      ca_file: cbb-ca.pem
    static_configs:
      - targets: ["10.0.0.1:7443", "10.0.0.2:7443", "10.0.0.3:7443"]
