// Runs queries: at once if all that they need is in memory, and otherwise on a worker.
#pragma once

#include "history/replica_store.h"
#include "query/history.h"

namespace freezeframe::storage {

class Queries {
 public:
  template <class T>
  using Done = History::Done<T>;

  Queries(ReplicaStore& holdings, Workers& workers, std::function<void(const FileRef&)> on_damaged)
      : store_(holdings), workers_(workers), jobs_(workers), on_damaged_(std::move(on_damaged)) {}

  // As in a History.
  void query(Query query, Done<QueryAnswer> done, bool urgent = false);
  void tails(std::vector<SensorId> sensors, Done<std::vector<SensorTail>> done);
  void find_keys(std::vector<Key> keys, KeySought where, Done<FoundKeys> done);
  void find_runs(KeySought sought, Done<FoundRuns> done);
  void read_batches(StreamId stream, std::uint64_t first, std::size_t bytes_max,
                    Done<std::vector<Batch>> done);

  std::uint64_t progress();

  // Takes up the queries that were waiting for the edge. Returns whether there were any.
  bool resume();
  bool any_parked() const { return !parked_.empty(); }

  // The edge will move no more, so no query may wait for it.
  void do_without_edge();

 private:
  // Writers and lagging peers wait for `urgent` work, so it goes ahead of reads of history.
  // A `lookup` is short, and has a lane of its own. So has a `paced` search of keys, which never
  // runs on the machine's thread.
  // A `large` lookup would hold that thread up even if all were in memory.
  // A further page of a range is `continued`.
  // A page of a `feed` has a line of its own, which takes turns with that of the other scans.
  enum class Priority { ordinary, continued, feed, lookup, large, urgent, paced };

  // The jobs of one lane.
  struct Line {
    Lane lane;
    std::size_t started = 0;
    std::deque<std::function<void()>> queued;  // Each starts a job.
    std::deque<std::function<void()>> continued;
    std::size_t passed_over = 0;  // So many of those have started since one that was `queued`.
    // Results that have been given. The next job frees them: that takes the lock of the worker's
    // heap, which the machine's thread must not wait for, since the worker may be kept off the
    // cores.
    std::vector<std::shared_ptr<void>> spent;

    void start_jobs();
  };

  struct Parked {
    Query query;
    Done<QueryAnswer> done;
  };

  // Gives `done` the result of `work(sources, reader)`. If a file of the tree fails because the
  // base has changed meanwhile, it calls `again(done)` instead.
  template <class T, class Work, class Again>
  void run(Priority priority, Sources sources, Work work, Again again, Done<T> done);
  // The part of that which is on a worker.
  template <class T, class Work, class Again>
  void start(Line& line, Priority priority, Sources sources, Work work, Again again, Done<T> done);

  template <class T, class Search>
  void search_keys(KeySought sought, Search search, Done<T> done);

  void query_around_losses(const RangeQuery& whole, Done<QueryAnswer> done, bool urgent);
  Priority priority_of(const Query& query, const Sources& sources) const;
  bool is_far_ahead(const Query& query) const;

  Result<> check_kept(Instant from, Instant to) const;
  bool lists_all_held(const Query& query) const;
  Result<> add_late_log(const Query& query, Sources& sources);
  Result<Sources> gather(const PictureQuery& query) const;
  Result<Sources> gather(const DigestQuery& query) const;
  Result<Sources> gather(const RangeQuery& query) const;
  Result<Sources> gather(const LateQuery& query) const;
  Result<Sources> gather(const SummaryQuery& query) const;
  std::vector<MovedSensor> moves_for(const Query& query) const;

  ReplicaStore& store_;
  Workers& workers_;
  Jobs jobs_;  // Its own, since the others are abandoned when a write fails.
  const std::function<void(const FileRef&)> on_damaged_;
  Line lookups_{Lane::lookup};
  Line urgent_{Lane::query};
  Line scans_{Lane::scan};
  Line feeds_{Lane::scan};
  Line paced_{Lane::keys};
  Line tier_lookups_{Lane::tier_lookup};
  Line tier_scans_{Lane::tier_scan};
  std::vector<std::shared_ptr<std::atomic<bool>>> signs_;  // Of progress, from each reader's job.
  std::uint64_t rounds_ = 0;                               // In which all of those were set.
  std::deque<Parked> parked_;
  std::pair<Instant, Instant> parked_at_;  // The edge and `settled`, when they were last looked at.
  bool edge_moves_ = true;
};

}  // namespace freezeframe::storage
