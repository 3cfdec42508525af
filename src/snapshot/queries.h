// Runs queries: at once if all that they need is in memory, and otherwise on a worker.
#pragma once

#include "snapshot/holdings.h"

namespace freezeframe::storage {

class Queries {
 public:
  template <class T>
  using Done = History::Done<T>;

  Queries(Holdings& holdings, Workers& workers, std::function<void(const FileRef&)> on_damaged)
      : holdings_(holdings), jobs_(workers), on_damaged_(std::move(on_damaged)) {}

  // As in a History.
  void query(Query query, Done<QueryAnswer> done);
  void tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done);
  void find_keys(std::vector<Key> keys, Instant since, Done<FoundKeys> done);
  void read_batches(StreamId stream, std::uint64_t first, std::size_t bytes_max,
                    Done<std::vector<Batch>> done);

 private:
  // Gives `done` the result of `work(sources, reader)`. If a file of the tree fails because the
  // base has changed meanwhile, it calls `again(done)` instead.
  template <class T, class Work, class Again>
  void run(Sources sources, Work work, Again again, Done<T> done);

  Result<> check_kept(Instant from, Instant to) const;
  Result<Sources> gather(const PictureQuery& query) const;
  Result<Sources> gather(const DigestQuery& query) const;
  Result<Sources> gather(const RangeQuery& query) const;
  Result<Sources> gather(const LateQuery& query) const;
  Result<Sources> gather(const SummaryQuery& query) const;
  std::vector<MovedSensor> moves_for(const Query& query) const;
  void infer_delivery();

  Holdings& holdings_;
  Jobs jobs_;  // Its own, since the others are abandoned when a write fails.
  const std::function<void(const FileRef&)> on_damaged_;
  std::size_t waiting_ = 0;
};

}  // namespace freezeframe::storage
