// The product's own reader, asking for instants around the live edge and in the past. Every answer
// that it accepts is checked at once, and binds the groups from then on.
#pragma once

#include "actors/workload.h"
#include "cluster.h"
#include "reader/reader_core.h"

namespace freezeframe::sim {

class Analyst final : public Machine {
 public:
  // Reads about once a `period`, and counts its answers in `answers`. While there is a `stall_max`,
  // a read that waits so long must be answered.
  Analyst(Cluster& cluster, Process& process, const Workload& workload, Duration period,
          std::uint64_t& answers, const std::optional<Duration>& stall_max);
  ~Analyst() override { dying_ = true; }

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override { reader_.on_disconnect(peer, now); }
  Uptime on_turn(Now now) override;

 private:
  void learn_rosters(reads::Placement& placement);
  void read(Now now);
  bool is_lost(Instant from, Instant to) const;
  void read_picture(const PictureQuery& query, const reads::ReadTerms& terms);
  void read_range(const RangeQuery& query, const reads::ReadTerms& terms);
  void learn_classes(reads::Placement& placement) const;
  std::set<GroupId> groups_in(const reads::ReadTerms& terms);
  void accept(Instant at, const Selection& sensors, const reads::ReadTerms& terms,
              std::function<void()> check);
  void check_refusal(Instant from, Instant at, const reads::ReadTerms& terms, const Error& error);

  Cluster& cluster_;
  Process& process_;
  const Workload& workload_;
  Duration period_;
  std::uint64_t& answers_;
  const std::optional<Duration>& stall_max_;
  std::set<Uptime> patient_;  // The deadlines of such reads.
  std::size_t reading_ = 0;
  Uptime next_at_ = long_ago;
  bool dying_ = false;
  std::uint64_t seed_;
  reads::ReaderCore reader_;  // Last, since it fails its reads as it is destroyed.
};

}  // namespace freezeframe::sim
