// What the functions of one DuckDB database share: the cluster, and a reader for each dataset.
#pragma once

#include <mutex>

#include "arguments.h"
#include "table_read.h"

namespace freezeframe::sql {

// Thread-safe.
class Session {
 public:
  using Read = Result<TableRead> (*)(Use);

  // For the uses that name no cluster. Until then, that is $FREEZEFRAME_CLUSTER.
  // The named arguments become the defaults.
  Result<TableRead> connect(const std::string& cluster_file, web::Query named);

  Defaults defaults();

  Result<TableRead> bind(Read read, const std::vector<std::string>& instants, web::Query named);

 private:
  using Key = std::pair<std::string, std::string>;  // A cluster file and a dataset.

  Result<std::string> usual_cluster();
  Result<std::shared_ptr<Reader>> reader_of(const Key& key, bool afresh);

  std::mutex mutex_;
  std::string cluster_file_;
  Defaults defaults_;
  std::map<Key, std::shared_ptr<Reader>> readers_;
};

}  // namespace freezeframe::sql
