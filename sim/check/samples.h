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
  Duration lateness{};   // Of its class.
  bool on_time = false;  // It arrived within `lateness`.

  // Whether some gateway, with a nearly right clock, could have found it so as it came.
  bool may_seem_early = false;
  bool may_seem_sound = false;
  bool may_be_corrected = false;
  bool heard_by_two = false;  // Gateways.
  bool has_impostor = false;  // Its key is sent again with other values.
  std::optional<Verdict> told;
};

std::string describe(const Sample& sample);

class Samples {
 public:
  struct Rules {
    Duration lateness{};  // The longest of any class.
    bool live = true;
    std::function<bool(Instant, Instant)> may_have_expired;  // Anything between the two.
    std::function<bool()> had_several_wild_clocks;
  };

  Samples(const Truth& truth, Rules rules) : truth_(truth), rules_(std::move(rules)) {}

  Sample& add(Sample sample);
  const Sample& at(const Key& key) const { return samples_.at(key); }

  // The truth already has this batch.
  void on_delivered(const BatchContent& content, Instant now);

  // A gateway is given a copy, and has reason to think that it came then.
  void on_offered(const Key& key, Instant came);

  // A gateway keeps a time that is further from the truth than any ordinary error.
  void on_wrong_clock() { any_wrong_clock_ = true; }

  // What a gateway tells its caller.
  void on_verdict(const Record& record, Verdict verdict, bool of_impostor, Instant now);

  // It died with its gateway, or its sensor was given up, so a copy that comes is not on time.
  void on_lost(const Key& key) { samples_.at(key).outages = nullptr; }

  // In a group that the sensor has been in, its stream has just ended, or it has none.
  void on_lapse(SensorId sensor, Instant now) { lapsed_at_[sensor] = now; }

  // One of the sensor's gateways has started on the spool of an earlier run.
  void on_spool_reopened(SensorId sensor, Instant now) { spool_reopened_at_[sensor] = now; }

  // The longest chain of effects, of those taken by then, that were in no log yet. Each link waits
  // for the one before to be delivered.
  int links_pending_at(Instant then) const;

  // Fails if an effect was rejected for causes that were all saved, by now, and had come in time.
  void check_rejected_effects() const;

 private:
  bool must_be_saved(const Sample& sample) const;
  bool was_overtaken_in_a_spool(const Sample& sample, Instant stamp) const;
  bool came_in_time(const Token& cause, const Sample& effect) const;
  void add_earlier(const Sample& sample, std::vector<Key>& keys) const;
  bool is_in_a_cycle(const Key& effect) const;
  bool has_lapsed(const Token& cause, const Sample& effect) const;
  bool may_be_logged_as(const Sample& sample, Verdict verdict) const;
  bool may_miss_first_entry(const Sample& sample) const;
  void check_told(const Sample& sample, Verdict verdict) const;
  void check_unknown(const Sample& sample, Instant now) const;
  void check_stamp(const Record& record, Instant now);
  void check_lift(const Record& record);
  void check_not_early(const Sample& sample, Verdict verdict) const;
  void check_saved(const Record& record) const;
  void check_rejected(const Record& record, Verdict reason);
  void check_causes(const Record& record, const Sample& sample) const;

  const Truth& truth_;
  Rules rules_;
  std::map<Key, Sample> samples_;
  std::vector<Key> rejected_effects_;  // Those with no cause that had expired or lapsed.
  std::map<SensorId, Instant> lapsed_at_;
  std::map<SensorId, Instant> spool_reopened_at_;
  std::map<Key, Stamp> stamps_;  // Of saved records that are of a count.
  // The earliest time of a sensor's records that were lifted to an instant.
  std::map<std::pair<SensorId, Instant>, SensorTime> least_lifted_;
  bool any_wrong_clock_ = false;
};

}  // namespace freezeframe::sim
