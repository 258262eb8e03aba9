# Prometheus's settings for one cluster. docs/operating/monitoring.md says how to use them.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  # Give each cluster a job of its own, whose name begins with "skyweave".
  - job_name: skyweave
    scheme: https
    tls_config:
      ca_file: authority.pem
    authorization:
      credentials_file: skyweave.token
    static_configs:
      - targets: ["g1:7180", "g2:7180", "g3:7180"]
