"""The objects of a cluster's bucket, as an S3 client sees them."""

import tomllib

import boto3


def s3(cluster):
    """A client of the cluster's bucket, and the bucket's name."""
    bucket = tomllib.loads((cluster.dir / "broker-0.toml").read_text())["bucket"]
    keys = {"aws_access_key_id": bucket["access_key"], "aws_secret_access_key": bucket["secret_key"]}
    client = boto3.client("s3", endpoint_url=bucket["endpoint"], region_name="us-east-1", **keys)
    return client, bucket["name"]


def keys(cluster, prefix=""):
    client, name = s3(cluster)
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=name, Prefix=prefix)
    return {listed["Key"] for page in pages for listed in page.get("Contents", [])}
