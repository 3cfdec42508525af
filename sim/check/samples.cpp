#include "check/samples.h"

#include <algorithm>

#include "base/check.h"
#include "world/world.h"

namespace freezeframe::sim {

Sample& Samples::add(Sample sample) {
  const Key key = sample.key;
  return samples_[key] = std::move(sample);
}

void Samples::on_delivered(const BatchContent& content) const {
  for (std::size_t row = 0; row < content.saved.size(); ++row) check_saved(content.saved[row]);
  for (std::size_t row = 0; row < content.rejected.size(); ++row) {
    const Key key = content.rejected[row].key;
    const Verdict reason = content.reasons[row];
    REQUIRE(truth_.find(key)->verdict == reason, "{} has two verdicts: {}, then {}", show(key),
            name_of(truth_.find(key)->verdict), name_of(reason));
    REQUIRE(reason != Verdict::late || !at(key).on_time, "P10: {} was on time at {}, and is late",
            show(key), show(content.rejected.stamp[row]));
    REQUIRE(reason != Verdict::cause_rejected || !at(key).causes.empty(), "{} has no cause to fail",
            show(key));
  }
}

void Samples::check_saved(const Record& record) const {
  REQUIRE(samples_.contains(record.key), "P4: {} was never sent", show(record.key));
  const Sample& sample = at(record.key);
  REQUIRE(std::ranges::equal(record.values, sample.values) &&
              (record.time == sample.time || (sample.flags & flag::untimed) != 0),
          "P4: {} was changed on its way", show(record.key));
  if (sample.stamped_by_own_time && (record.flags & flag::corrected) == 0) {
    const Stamp own{Instant(sample.time.time_since_epoch())};
    REQUIRE((record.flags & flag::lifted) != 0 ? record.stamp > own : record.stamp == own,
            "P7: {} was moved from {} to {}", show(record.key), show(own.instant),
            show(record.stamp.instant));
  }
  check_causes(record, sample);
}

// A snapshot that holds the effect then holds each cause, since it is stamped earlier.
void Samples::check_causes(const Record& record, const Sample& sample) const {
  for (const Token& token : sample.causes) {
    RARE_PATH("sim: an effect is saved");
    if (!token.key) {
      REQUIRE(record.stamp.instant > token.instant, "P5: {} is not after the read that caused it",
              show(record.key));
      continue;
    }
    const Truth::Entry* cause = truth_.find(*token.key);
    REQUIRE(cause != nullptr && cause->verdict == Verdict::saved,
            "P5: {} is saved without its cause {}", show(record.key), show(*token.key));
    REQUIRE(truth_.record(*cause).stamp < record.stamp, "P5: {} is stamped before its cause {}",
            show(record.key), show(*token.key));
  }
}

void Samples::on_verdict(const Record& record, Verdict verdict) const {
  // These say nothing of the key, and are in no log.
  if (verdict == Verdict::overloaded || verdict == Verdict::unknown) return;
  const Truth::Entry* entry = truth_.find(record.key);
  if (verdict == Verdict::invalid && entry == nullptr) return;
  REQUIRE(entry != nullptr, "P1: {} is called {} before it is delivered", show(record.key),
          name_of(verdict));
  REQUIRE(entry->verdict == verdict, "{} is called {}, but is {}", show(record.key),
          name_of(verdict), name_of(entry->verdict));
  REQUIRE(verdict != Verdict::saved || truth_.record(*entry).stamp == record.stamp,
          "{} is acked with a stamp that it does not have", show(record.key));
}

}  // namespace freezeframe::sim
