// Every record that a sensor has sent, and the rules on what may become of it.
#pragma once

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
  bool on_time = false;             // P10 applies: it may not be late.
};

class Samples {
 public:
  explicit Samples(const Truth& truth) : truth_(truth) {}

  Sample& add(Sample sample);
  const Sample& at(const Key& key) const { return samples_.at(key); }

  // The truth already has this batch.
  void on_delivered(const BatchContent& content) const;

  // What a gateway tells its caller.
  void on_verdict(const Record& record, Verdict verdict) const;

 private:
  void check_saved(const Record& record) const;
  void check_causes(const Record& record, const Sample& sample) const;

  const Truth& truth_;
  std::map<Key, Sample> samples_;
};

}  // namespace freezeframe::sim
