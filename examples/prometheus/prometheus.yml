# See docs/deployment.md. Paths are relative to this file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: switchback
    scheme: https
    authorization:
      credentials_file: reader-token
    tls_config:
      ca_file: authority.pem
      server_name: switchback
    static_configs:
      # Every address under `api` in client.toml.
      - targets: ["s1.example:7401", "s2.example:7401", "s3.example:7401"]

  - job_name: switchback-agent
    scheme: https
    authorization:
      credentials_file: agent-token
    tls_config:
      ca_file: agent-authority.pem
    static_configs:
      # Each agent's --monitor or --listen address.
      - targets: ["cache-1.example:8017"]
