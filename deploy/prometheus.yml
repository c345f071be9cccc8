global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: weir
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
