// The gateways that `serve` keeps open: one for each dataset that it has written.
#pragma once

#include <future>

#include "admin/admin.h"
#include "write/point_writer.h"

namespace freezeframe::web {

// Thread-safe.
class Writers {
 public:
  // The slot and spool are for every dataset, and the class only for the one that is named.
  Writers(std::string cluster_file, GatewayOptions options)
      : cluster_file_(std::move(cluster_file)), options_(std::move(options)) {}

  // With a spool but no slot: takes the one that the folder has kept, or else has it keep this one.
  // Until it does, every write fails, since the next run would not find its records.
  Result<> use_kept_slot(std::string otherwise);

  bool has_spool() const { return !options_.spool.empty(); }
  GatewayOptions options_for(const std::string& dataset) const;

  Result<std::shared_ptr<PointWriter>> of(const std::string& dataset);

  // Opens those that earlier runs had, so that their spools are sent though no request comes. False
  // if some must wait for the cluster.
  bool resume(Admin& admin);

  // Leaves in the spool what has no verdict. Later requests fail.
  Result<> finish();

  // A write that the stop cut short must be sent again, whatever its gateway said.
  template <class T>
  Result<T> unless_stopping(Result<T> written) {
    const std::lock_guard lock(mutex_);
    if (!written && is_finished_) written.error().code = ErrorCode::unavailable;
    return written;
  }

 private:
  using Opened = Result<std::shared_ptr<PointWriter>>;
  using Opening = std::shared_ptr<const std::shared_future<Opened>>;

  Result<> keep_slot();
  Opening find_or_open(const std::string& dataset);
  void forget(const std::string& dataset, const Opening& opening);

  const std::string cluster_file_;
  GatewayOptions options_;
  std::mutex slot_mutex_;
  bool must_keep_slot_ = false;
  std::mutex mutex_;
  std::map<std::string, Opening> by_dataset_;
  bool is_finished_ = false;
};

}  // namespace freezeframe::web
