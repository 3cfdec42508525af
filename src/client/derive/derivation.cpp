#include "client/derive/derivation.h"

#include <algorithm>
#include <numeric>

#include "client/derive/compiler.h"
#include "reader/choice.h"
#include "wire/quality.h"

namespace freezeframe::derive {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t definitions_max = 100;

// Of all sensors together, with 16 to 48 bytes for each: six RMS values of 40,000 merging units.
constexpr std::size_t values_kept_max = 24'000'000;

using Plan = Derivation::Plan;

class Planner {
 public:
  Planner(const Dataset& dataset, const std::vector<Wanted>& definitions,
          const std::vector<std::string>& globs)
      : dataset_(dataset),
        definitions_(definitions),
        globs_(globs),
        unmatched_(globs),
        outcomes_(definitions.size()) {}

  Result<std::shared_ptr<const Plan>> plan_for(const Sensor& sensor) {
    std::shared_ptr<const Plan>& plan =
        plans_[{sensor.schema.get(), sensor.timing.rate, sensor.installation.nominal_hertz}];
    if (!plan) plan = std::make_shared<const Plan>(TRY(make_plan(sensor)));
    return plan;
  }

  Result<> check_all_used() const {
    for (const auto& outcome : outcomes_) TRY(outcome.value_or(Result<>()));
    if (unmatched_.empty()) return {};
    return fail(ErrorCode::not_found, "no stored or derived channel of those sensors matches '{}'",
                unmatched_.front());
  }

  References references;
  bool fits_a_condition = false;

 private:
  Result<Plan> make_plan(const Sensor& sensor) {
    Plan plan{.given = sensor.schema->layout};
    Compiler compiler(dataset_, sensor, references);
    for (std::size_t i = 0; i < definitions_.size(); ++i) {
      const auto& [definition, is_for_a_condition, type_max] = definitions_[i];
      const Result<Type> type = compiler.add(definition);
      if (!type && type.error().code != ErrorCode::not_found) return fail(type.error());
      if (type && *type > type_max)
        return definition.fail_at(definition.value.place,
                                  type_max == Type::truth
                                      ? "this has no comparison, so it is not true or false"
                                      : "this is a phasor; compare its abs or angle");
      if (type || !outcomes_[i]) outcomes_[i] = type ? Result<>() : fail(type.error());
      plan.is_wanted = plan.is_wanted || (type && is_for_a_condition);
    }
    fits_a_condition = fits_a_condition || plan.is_wanted;
    plan.program = compiler.take();
    const std::vector<Quality> qualities = qualities_of(*sensor.schema);
    std::vector<Channel> channels;
    for (std::size_t offset = 0; const Channel& channel : sensor.schema->channels) {
      if (reads::is_wanted(channel, globs_)) {
        channels.push_back(channel);
        plan.qualities.push_back(qualities[&channel - sensor.schema->channels.data()]);
        if (plan.kept.empty() || plan.kept.back().first + plan.kept.back().second != offset)
          plan.kept.emplace_back(offset, 0);
        plan.kept.back().second += channel.field.size;
      }
      offset += channel.field.size;
    }
    channels.insert(channels.end(), plan.program.channels.begin(), plan.program.channels.end());
    for (const Channel& channel : channels) {
      plan.is_wanted = plan.is_wanted || reads::is_wanted(channel, globs_);
      std::erase_if(unmatched_, [&](const std::string& glob) {
        return reads::is_wanted(channel, {&glob, 1});
      });
    }
    plan.schema = std::make_shared<const Schema>(Schema{channels, layout_of(channels)});
    return plan;
  }

  const Dataset& dataset_;
  const std::vector<Wanted>& definitions_;
  const std::vector<std::string>& globs_;
  std::vector<std::string> unmatched_;
  std::vector<std::optional<Result<>>>
      outcomes_;  // Whether each has fitted, or why it first did not.
  std::map<std::tuple<const Schema*, double, double>, std::shared_ptr<const Plan>> plans_;
};

Plan with_words_copied(Plan plan) {
  const std::size_t start = size_of(plan.schema->layout);
  const auto size = [&] { return plan.words.size() * sizeof(std::uint16_t); };
  for (Quality& quality : plan.qualities) {
    if (quality && quality->word)
      plan.words.push_back(std::exchange(quality->word->offset, start + size()));
  }
  if (plan.words.empty()) return plan;
  std::vector<Channel> channels = plan.schema->channels;
  channels.push_back({.field = field_of(ChannelType::blob, size())});
  plan.schema = std::make_shared<const Schema>(Schema{channels, layout_of(channels)});
  return plan;
}

}  // namespace

Result<DerivationPtr> Derivation::of(const Dataset& given, std::span<const SensorId> chosen,
                                     const std::vector<Wanted>& definitions,
                                     const std::vector<std::string>& globs,
                                     const std::optional<std::vector<SensorId>>& referable,
                                     const Latitude& latitude) {
  if (definitions.size() > definitions_max)
    return fail(ErrorCode::usage, "a read may have {} expressions", definitions_max);
  auto made = std::make_shared<Derivation>();
  auto dataset = std::make_shared<Dataset>(given);
  Planner planner(given, definitions, globs);
  planner.references.allowed = referable;
  planner.references.follows = latitude.follows;
  std::size_t values_kept = 0;
  std::size_t left_out = 0;
  std::optional<Error> first_refusal;
  for (const SensorId id : chosen) {
    auto planned = planner.plan_for(*given.find(id));
    const bool has_records = !latitude.unrecorded.has(id);
    const std::size_t values =
        planned && has_records ? (*planned)->program.samples_kept + (*planned)->program.steps.size()
                               : 0;
    if (values_kept + values > values_kept_max)
      planned = fail(ErrorCode::usage,
                     "those expressions need too much memory: give fewer, or fewer sensors");
    if (!planned) {
      const auto& [code, why] = planned.error();
      if (has_records && !latitude.leaves_out_misfits) return fail(planned.error());
      if (left_out++ > 0) continue;
      first_refusal = planned.error();
      made->misfit = Error{code, fmt::format("'{}' is left out: {}", given.find(id)->name, why)};
      continue;
    }
    const std::shared_ptr<const Plan>& plan = *planned;
    values_kept += values;
    if (!plan->is_wanted) continue;
    dataset->sensors.edit(raw(id)).schema = plan->schema;
    made->sensors.push_back(id);
    made->plans.emplace(id, plan);
    made->operations = std::max(made->operations, values);
    if (has_records) made->looks_back = std::max(made->looks_back, plan->program.looks_back);
  }
  made->fits_a_condition = planner.fits_a_condition;
  if (left_out > 1) made->misfit->message.insert(0, fmt::format("with {} more, ", left_out - 1));
  if (const Result<> used = planner.check_all_used(); !used) made->unused = used.error();
  if (first_refusal && made->sensors.empty()) made->unused = first_refusal;
  if (made->unused && !latitude.follows && !latitude.allows_unused) return fail(*made->unused);
  made->dataset = std::move(dataset);
  made->references = std::move(planner.references.all);
  for (const Reference& each : made->references) {
    made->referred_layouts[each.sensor] = given.find(each.sensor)->schema->layout;
    made->operations += each.program.samples_kept + each.program.steps.size();
  }
  return made;
}

DerivationPtr Derivation::with_quality_words() const {
  auto made = std::make_shared<Derivation>(*this);
  auto described = std::make_shared<Dataset>(*dataset);
  std::map<const Plan*, std::shared_ptr<const Plan>> changed;
  for (auto& [id, plan] : made->plans) {
    std::shared_ptr<const Plan>& with_words = changed[plan.get()];
    if (!with_words) with_words = std::make_shared<const Plan>(with_words_copied(*plan));
    plan = with_words;
    if (!plan->words.empty()) described->sensors.edit(raw(id)).schema = plan->schema;
  }
  made->dataset = std::move(described);
  return made;
}

std::vector<SensorId> Derivation::with_references(std::vector<SensorId> some) const {
  for (const Reference& each : references) {
    const auto place = std::ranges::lower_bound(some, each.sensor);
    if (place == some.end() || *place != each.sensor) some.insert(place, each.sensor);
  }
  return some;
}

std::vector<SensorId> Derivation::states() const {
  std::vector<SensorId> found;
  for (const Reference& each : references) {
    if (each.needs_a_picture()) found.push_back(each.sensor);
  }
  return found;
}

Deriver::Deriver(DerivationPtr derivation, Instant after)
    : derivation_(std::move(derivation)), after_(after), referred_(derivation_->references.size()) {
  for (const Reference& each : derivation_->references)
    reference_machines_.emplace_back(each.program);
}

// A record may refer to one with the same stamp that comes after it.
Result<> Deriver::add(const Records& page, bool is_last, Records& out) {
  if (referred_.empty()) return add_rows(page, 0, page.size(), out);
  Records all = std::exchange(waiting_, {});
  all.append(page, 0, page.size());
  std::size_t first = 0;
  for (std::size_t row = 1; row < all.size(); ++row) {
    if (all.stamp[row] != all.stamp[first]) TRY(add_rows(all, std::exchange(first, row), row, out));
  }
  if (is_last) return add_rows(all, first, all.size(), out);
  waiting_.append(all, first, all.size());
  return {};
}

Result<> Deriver::learn(const Records& latest) {
  for (std::size_t row = 0; row < latest.size(); ++row) TRY(follow_references(latest[row]));
  return {};
}

Result<> Deriver::add_rows(const Records& page, std::size_t first, std::size_t end, Records& out) {
  const auto is_of_a_leap = [](std::uint32_t flags) { return (flags & flag::leap_second) != 0; };
  if (!referred_.empty() &&
      std::ranges::any_of(std::span(page.flags).subspan(first, end - first), is_of_a_leap))
    return add_leap_second(page, first, end, out);
  for (std::size_t row = first; row < end && !referred_.empty(); ++row)
    TRY(follow_references(page[row]));
  for (std::size_t row = first; row < end; ++row) TRY(derive(page[row], out));
  return {};
}

// All its records have one instant, so they are paired in the order of their own times. Those of
// the midnight itself come last.
Result<> Deriver::add_leap_second(const Records& page, std::size_t first, std::size_t end,
                                  Records& out) {
  std::map<Duration, std::vector<std::size_t>> by_time;
  for (std::size_t row = first; row < end; ++row) {
    const bool is_within = (page.flags[row] & flag::leap_second) != 0;
    by_time[is_within ? page.time[row].time_since_epoch() % 1s : 1s].push_back(row);
  }
  Records derived;
  for (const auto& [time, rows] : by_time) {
    for (const std::size_t row : rows) TRY(follow_references(page[row]));
    for (const std::size_t row : rows) TRY(derive(page[row], derived));
  }
  std::vector<std::uint32_t> order(derived.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::uint32_t row) { return position_of(derived, row); });
  out.append(derived, order);
  return {};
}

Result<> Deriver::follow_references(const Record& record) {
  for (std::size_t i = 0; i < referred_.size(); ++i) {
    const Reference& reference = derivation_->references[i];
    if (reference.sensor != record.key.sensor) continue;
    if (*record.layout != derivation_->referred_layouts.at(reference.sensor))
      return reads::not_as_stored(reference.sensor);
    reference_machines_[i].run(record);
    // A relay's former sensor is marked as silent only after the next has begun.
    const std::optional<SensorId> source = referred_[reference.place].source;
    if (source && source != reference.sensor && (record.flags & flag::bad_data) != 0 &&
        !is_partly_bad(record.flags))
      continue;
    // A gateway says that two sensors are different PMUs only after their first frame together.
    const Referred& last = referred_[reference.place];
    if (i != reference.place && source == derivation_->references[reference.place].sensor &&
        last.stale_at - last.period == record.stamp.instant)
      continue;
    referred_[reference.place] = {
        reference_machines_[i].output(0),
        reference.stale_after ? record.stamp.instant + *reference.stale_after : end_of_time,
        reference.stale_after.value_or(Duration()), reference.sensor};
  }
  return {};
}

Result<> Deriver::derive(Record record, Records& out) {
  const SensorId sensor = record.key.sensor;
  auto track = tracks_.find(sensor);
  if (track == tracks_.end()) {
    const auto plan = derivation_->plans.find(sensor);
    if (plan == derivation_->plans.end()) return {};
    track =
        tracks_.emplace(sensor, Track{plan->second.get(), Machine(plan->second->program)}).first;
  }
  auto& [plan, machine] = track->second;
  if (*record.layout != plan->given) return reads::not_as_stored(sensor);
  machine.run(record, referred_);
  if (record.stamp.instant <= after_) return {};
  values_.clear();
  for (const auto& [offset, size] : plan->kept) {
    const ByteSpan kept = record.values.subspan(offset, size);
    values_.insert(values_.end(), kept.begin(), kept.end());
  }
  for (std::size_t i = 0; i < plan->program.outputs.size(); ++i)
    store(&*values_.insert(values_.end(), sizeof(double), 0), machine.output(i).real());
  for (const std::size_t offset : plan->words)
    std::copy_n(&record.values[offset], sizeof(std::uint16_t), std::back_inserter(values_));
  record.layout = &plan->schema->layout;
  record.values = values_;
  out.push_back(record);
  return {};
}

}  // namespace freezeframe::derive
