# The bucket's key and the records could be read by other local users

**Who found it.** The independent testers of security and of the manual, on 9356b53c.

**How it showed.** The guide gave `broker.toml` the mode 644, although it may hold `bucket.secret_key`. The chart put that setting in a ConfigMap. Segments had the mode 644, so only the package's folder hid them.

**Fix.** The guide creates that file as 640, the chart refuses the setting and names the way through a Secret, and new segments are 600.

**Tests.** `test_no_other_local_user_can_read_a_brokers_records` and `test_a_wrong_value_is_refused_by_its_name`.
