// Every record that a sensor has sent, and the rules on what may become of it.
#pragma once

#include "check/outages.h"
#include "check/truth.h"
#include "freezeframe/offer.h"

namespace freezeframe::sim {

struct Sample {
  Key key;
  SensorTime time;
  std::uint32_t flags = 0;
  Bytes values;
  std::vector<Token> causes;
  bool stamped_by_own_time = true;  // Neither corrected nor untimed.
  bool may_be_late = true;          // An untimed one may not.
  Instant taken;
  Instant saved_at = end_of_time;
  Instant logged_at = end_of_time;  // Saved or rejected.

  // Set if clocks are right, its site's outages are known, and it reached all the site's gateways.
  const Outages* outages = nullptr;
  Instant first_heard;  // By either of a pair.
  Instant arrival;
  bool on_time = false;  // It arrived within `lateness`.
};

std::string describe(const Sample& sample);

class Samples {
 public:
  struct Rules {
    Duration lateness{};
    std::function<bool(Instant)> may_have_expired;
  };

  Samples(const Truth& truth, Rules rules) : truth_(truth), rules_(std::move(rules)) {}

  Sample& add(Sample sample);
  const Sample& at(const Key& key) const { return samples_.at(key); }

  // The truth already has this batch.
  void on_delivered(const BatchContent& content, Instant now);

  // What a gateway tells its caller.
  void on_verdict(const Record& record, Verdict verdict) const;

  // It died with its gateway, so a copy that comes later is not on time.
  void on_lost(const Key& key) { samples_.at(key).outages = nullptr; }

  // In a group that the sensor has been in, its stream has just ended, or it has none.
  void on_lapse(SensorId sensor, Instant now) { lapsed_at_[sensor] = now; }

  // The longest chain of effects, of those taken by then, that were in no log yet. Each link waits
  // for the one before to be delivered.
  int links_pending_at(Instant then) const;

  // Fails if an effect was rejected for causes that were all saved, by now, and had come in time.
  void check_rejected_effects() const;

 private:
  bool must_be_saved(const Sample& sample) const;
  bool came_in_time(const Token& cause, const Sample& effect) const;
  bool is_in_a_cycle(const Key& effect) const;
  bool has_lapsed(const Token& cause, const Sample& effect) const;
  void check_saved(const Record& record) const;
  void check_rejected(const Record& record, Verdict reason);
  void check_causes(const Record& record, const Sample& sample) const;

  const Truth& truth_;
  Rules rules_;
  std::map<Key, Sample> samples_;
  std::vector<Key> rejected_effects_;  // Those with no cause that had expired or lapsed.
  std::map<SensorId, Instant> lapsed_at_;
};

}  // namespace freezeframe::sim
