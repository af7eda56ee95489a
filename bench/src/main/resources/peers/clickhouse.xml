<!-- The settings and the users of the benchmark server. ClickHousePeer fills in the placeholders. -->
<yandex>
  <logger><level>warning</level><console>1</console></logger>
  <listen_host>{listen_host}</listen_host>
  <http_port>{http_port}</http_port>
  <tcp_port>{tcp_port}</tcp_port>
  <path>data/</path>
  <mark_cache_size>268435456</mark_cache_size>
  <dictionaries_config>dictionaries.xml</dictionaries_config>
  <max_concurrent_queries>1000</max_concurrent_queries>
  <remote_servers>{stores}</remote_servers>
  <profiles>
    <default>
      <network_compression_method>zstd</network_compression_method>
      <network_zstd_compression_level>{zstd_level}</network_zstd_compression_level>
      <!-- In microseconds: no progress packets. -->
      <interactive_delay>3600000000</interactive_delay>
      <connect_timeout_with_failover_ms>10000</connect_timeout_with_failover_ms>
      <!-- The head office reads all stores at once. -->
      <max_threads>{thread_count}</max_threads>
      <receive_timeout>3600</receive_timeout>
    </default>
  </profiles>
  <users>
    <default>
      <password>{password}</password>
      <networks><ip>::/0</ip></networks>
      <profile>default</profile>
      <quota>default</quota>
    </default>
  </users>
  <quotas><default/></quotas>
</yandex>
