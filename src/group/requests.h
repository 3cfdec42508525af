// The changes that writers and operators have asked for, and how each alters a config.
#pragma once

#include <functional>
#include <map>

#include "base/host.h"
#include "group/quorum.h"
#include "wire/group_messages.h"

namespace freezeframe::protocol {

// What is known besides the config when requests are judged.
struct Circumstances {
  NodeId proposer{};
  Voters present;  // The replicas that are up.
  std::function<Duration(StreamId)> silent_for;
  // The term of a committed config, once all of its `next_roster` have accepted it.
  std::optional<Term> accepted_by_next_roster;
  Nodes upgraded;  // They have `own_level`, by the Hellos of the incarnations that the term names.
  std::uint64_t sensors_listed = 0;
  bool is_directory = false;
};

// Each is added to instants or taken from them, which must not overflow.
bool has_sane_durations(const Settings& settings);

// Ends the stream at its cut, as if its writer had died.
void close_abandoned(Config& config, Stream& stream);

// U1. Returns whether it rose. A forced term does not wait for the replicas that it goes without.
bool raise_level(Config& config, const Circumstances& circumstances, bool forced);

// A request is kept only while its sender repeats it, so nothing here needs to be durable.
class Requests {
 public:
  void add(Open open, Now now);
  void add(const Finish& finish, Now now);
  void add(const Amend& amend, Now now);
  void expire(Now now);

  // No standby takes a stream over for less silence than this gives, up to half its grace.
  void allow(std::function<Duration(StreamId)> allowance) { allowance_ = std::move(allowance); }

  // Makes the changes that are due, and says whether there were any. The config's cuts and bound
  // are already those of the new term, but its `term` is still the old one.
  bool apply(Config& config, const Circumstances& circumstances) const;

  // For how long the stream may be silent before it is closed or taken over.
  Duration patience_with(const Stream& stream) const;

  // R1. Whether that newcomer is to vote before it has the history.
  bool is_needed_at_once(NodeId joining) const;

  bool trusts_disks(Now now) const { return now.steady < trust_until_; }
  void end_trust() { trust_until_ = long_ago; }
  const Amend& last_trust() const { return trust_; }

  // I5. For use while disks are trusted: the config with the operator's stand-ins in the places of
  // replicas that are not `present`. It is unchanged if those that are make a majority.
  Config with_stand_ins(Config config, const Voters& present) const;

 private:
  template <class Request>
  struct Pending {
    Request request;
    Uptime until;
  };

  bool close_streams(Config& config, const Circumstances& circumstances) const;
  bool leaves_nobody(const Stream& stream) const;
  bool awaits_standby(const Stream& stream, const Config& config) const;
  bool gives_way(const Open& open, const Config& config) const;
  std::optional<Duration> silence_before(const Open& open) const;

  std::map<Nonce, Pending<Open>> opens_;
  std::function<Duration(StreamId)> allowance_ = [](StreamId) { return Duration{}; };
  std::map<Nonce, Pending<Open>> silent_standbys_;  // Less their claims.
  std::map<std::pair<StreamId, Nonce>, Pending<Finish>> finishes_;
  std::vector<Pending<Amend>> amends_;
  Uptime trust_until_ = long_ago;
  Amend trust_;
};

}  // namespace freezeframe::protocol
