// A whole reader on one machine's thread, as the simulator and the tests drive it. The library's
// Reader has the same parts, with several Askers.
//
//   ReaderCore reader(network, seed);
//   reader.add_group(anchor, roster);
//   reader.pictures().read({at}, {.deadline = now.steady + 1s}, done);
//   reader.gatherer().gather(DigestQuery{at}, terms, [](Result<Parts> parts) { add_digests... });
//   Scan::start(reader.gatherer(), RangeQuery{from, to}, renew)->collect(done);
//
// Reads start in the next turn.
#pragma once

#include "reader/pictures.h"
#include "reader/router.h"
#include "reader/scan.h"
#include "reader/totals.h"

namespace freezeframe::reads {

class ReaderCore final : public Machine, private Dispatcher {
 public:
  // Brings a placement up to date, in place of the directory.
  using Lookup = std::function<void(Placement&)>;

  ReaderCore(Network& network, std::uint64_t seed, Lookup lookup = {}, MessageSaving least = {},
             Nodes collectors = {})
      : router_(network, std::move(collectors), seed, least), lookup_(std::move(lookup)) {}

  // A scan that is being collected keeps itself alive until it ends.
  ~ReaderCore() override {
    lookup_ = {};
    router_.abandon({ErrorCode::unavailable, "the reader was closed"});
  }

  void add_group(GroupId group, const Nodes& roster) {
    gatherer_.update([&](Placement& placement) { placement.add_group(group, roster); });
  }

  Gatherer& gatherer() { return gatherer_; }
  Pictures& pictures() { return pictures_; }

  void on_message(Peer from, Message&& message, Now now) override {
    router_.on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { router_.on_disconnect(peer, now); }
  Uptime on_turn(Now now) override { return router_.on_turn(now); }

 private:
  void dispatch(std::vector<Asker::Task> tasks) override {
    for (Asker::Task& task : tasks) router_.ask(std::move(task));
  }

  void refresh(std::function<void()> done) override {
    if (lookup_) gatherer_.update(lookup_);
    done();
  }

  void offload(std::function<void()> job) override { job(); }

  Router router_;
  Lookup lookup_;
  Gatherer gatherer_{*this};
  Pictures pictures_{gatherer_};
};

}  // namespace freezeframe::reads
