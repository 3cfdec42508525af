// Expressions as steps over the records of one kind of sensor, and the state of running them.
#pragma once

#include <variant>

#include "client/derive/functions.h"
#include "wire/quality.h"

namespace freezeframe::derive {

namespace step {

// A step's result is known by the step's place in its program.
using Slot = std::size_t;

struct Load {
  std::size_t offset = 0;
  ChannelType type = ChannelType::float64;
  Quality quality;
};

struct Flag {
  std::uint32_t mask = 0;
};

struct Call {
  const Function* function = nullptr;
  Slot first = 0;
  Slot second = 0;
};

struct Mean {
  Slot of = 0;
  std::shared_ptr<const Cycle> cycle;
  bool is_phasor = false;
};

// The result of one of the read's references.
struct Other {
  std::size_t reference = 0;
  Duration own_period = Duration::max();
};

}  // namespace step

using Step = std::variant<Value, step::Load, step::Flag, step::Call, step::Mean, step::Other>;

struct Program {
  std::vector<Step> steps;
  std::vector<Duration> reaches;  // How far back each step looks, with those that it uses.
  std::vector<step::Slot> outputs;
  std::vector<Channel> channels;  // Of the outputs.
  std::vector<bool> are_float32;  // Likewise. A limit for one is rounded as its values were.
  Duration looks_back{};          // The records of so long before one may bear on its results.
  std::size_t samples_kept = 0;
};

// An expression of another sensor, whose result is its program's one output.
struct Reference {
  SensorId sensor{};
  Program program;
  std::optional<Duration> stale_after;  // Its period, if the sensor has a rate.
  // The reference whose result it gives: itself, or one to another sensor of the same device.
  std::size_t place = 0;

  // The furthest before a record that the other's records are read. A slower sensor's last one
  // comes from a picture, which a hold keeps however old the record is.
  Duration reach() const {
    constexpr Duration period_max = std::chrono::milliseconds(100);
    const Duration period = stale_after.value_or(Duration());
    return program.looks_back > Duration() ? program.looks_back + period
                                           : std::min(period, period_max);
  }
  bool needs_a_picture() const { return !stale_after || reach() < *stale_after; }
};

// The latest result of a reference.
struct Referred {
  Value value = missing;
  Instant stale_at = end_of_time;
  Duration period{};
  std::optional<SensorId> source;
};

// Runs a program on one sensor's records, in order. The program must outlive it.
class Machine {
 public:
  explicit Machine(const Program& program) : program_(&program), values_(program.steps.size()) {}

  void run(const Record& record, std::span<const Referred> others = {});
  Value output(std::size_t place) const { return values_[program_->outputs[place]]; }

 private:
  const Program* program_;
  std::vector<Value> values_;
  std::vector<CycleMean> means_;
};

}  // namespace freezeframe::derive
