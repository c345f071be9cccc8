global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: weir
    # A secured cluster names topics and groups only to a user who may describe the cluster.
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/weir-ca.pem}
    # basic_auth: {username: viewer, password_file: /etc/prometheus/weir-password}
    static_configs:
      - targets:
          - weir-0.example.internal:9142
          - weir-1.example.internal:9142
          - weir-2.example.internal:9142
          - weir-3.example.internal:9142
          - weir-4.example.internal:9142
          - weir-5.example.internal:9142
          - weir-6.example.internal:9142
          - weir-7.example.internal:9142
          - weir-8.example.internal:9142
