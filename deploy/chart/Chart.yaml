apiVersion: v2
name: weir
description: A message broker for Kafka's clients, with its history in an S3 bucket
# scripts/release sets these two.
version: 0.0.0
appVersion: 0.0.0
kubeVersion: ">=1.28.0-0"
