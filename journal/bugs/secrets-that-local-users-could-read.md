# The bucket's key and the records could be read by other local users

**Who found it.** The independent testers of security and of the manual, on 9356b53c.

**How it showed.** The guide gave `broker.toml` the mode 644, although it may hold `bucket.secret_key`. The chart put that setting in a ConfigMap. Segments had the mode 644, so only the package's folder hid them.

**Fix.** The guide creates that file as 640, the chart moves that setting into a Secret, and new segments are 600. Our first cure had the chart refuse the setting, which broke working values for nothing.

**Tests.** `test_no_other_local_user_can_read_a_brokers_records` and `test_the_buckets_key_is_only_in_a_secret`.
