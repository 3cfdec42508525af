#include "client/derive/compiler.h"

#include <fmt/format.h>
#include "reader/events.h"

#include <algorithm>
#include <numbers>

#include "directory/origins.h"
#include "text/cells.h"
#include "text/channel_columns.h"

namespace freezeframe::derive {
namespace {

std::optional<Duration> period_of(const Sensor& sensor) {
  if (sensor.timing.rate <= 0) return std::nullopt;
  return Duration(std::llround(std::min(1e9 / sensor.timing.rate, 1e15)));
}

using std::numbers::pi;

// For one sensor's value at one instant: a second or two, and 40 times what 300 means of 256
// samples take.
constexpr std::size_t operations_max = std::size_t{1} << 30;

bool is_among(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, name) > 0;
}

// A result of secondary values that no one ratio turns into a primary value.
constexpr Transformer no_ratio{.side = Transformer::Side::secondary};

std::optional<Transformer> common_side(const std::optional<Transformer>& one,
                                       const std::optional<Transformer>& other) {
  return !one ? other : !other || one == other ? one : no_ratio;
}

Channel channel_for(const std::string& name, std::string unit, std::optional<Transformer> side) {
  Channel channel{name, field_of(ChannelType::float64), std::move(unit)};
  if (!side || channel.angle_unit() != AngleUnit::none) return channel;
  constexpr std::string_view mark = " secondary";
  const bool keeps_ratio = side->primary != side->secondary && channel.unit.ends_with(mark);
  channel.transformer = keeps_ratio ? side : no_ratio;
  if (keeps_ratio) channel.unit.resize(channel.unit.size() - mark.size());
  return channel;
}

std::string unit_of(const Function& function, const std::string& first, const std::string& second) {
  using enum Function::Unit;
  if (function.unit == radians || function.unit == degrees)
    return function.unit == radians ? "rad" : "deg";
  if (function.unit == none) return function.name == "pu" ? "pu" : "";
  if (function.unit != same && first == "VA") return function.unit == active ? "W" : "var";
  return first == second || second.empty() ? first : first.empty() ? second : "";
}

const Sensor* last_named(const std::string& name, const Dataset& dataset) {
  const Sensor* last = nullptr;
  for (const LabelChange& change : dataset.label_changes) {
    if (change.before.name == name) last = dataset.find(change.sensor);
  }
  return last;
}

}  // namespace

Result<Type> Compiler::add(const Definition& definition) {
  definition_ = &definition;
  Program before = program_;
  Result<Type> added = add_outputs(definition);
  if (!added) program_ = std::move(before);
  return added;
}

Result<Type> Compiler::add_outputs(const Definition& definition) {
  const Operand value = TRY(compile(definition.value));
  std::vector<std::pair<std::string, Operand>> outputs{{definition.name, value}};
  if (value.type == Type::phasor)
    outputs = {{definition.name + ".mag", apply("abs", value)},
               {definition.name + ".angle", apply("arg", value)}};
  for (const auto& [name, output] : outputs) {
    // A condition may be just a channel's name.
    const bool is_named = definition.name != definition.text;
    if (is_named && (defined_.contains(name) ||
                     std::ranges::count(sensor_.schema->channels, name, &Channel::name) > 0))
      return definition.fail_at(0,
                                fmt::format("'{}' has a channel '{}' already", sensor_.name, name));
    program_.outputs.push_back(output.slot);
    program_.are_float32.push_back(output.is_float32);
    program_.channels.push_back(channel_for(name, output.unit, output.secondary));
  }
  defined_.insert(outputs.begin(), outputs.end());
  defined_.emplace(definition.name, value);
  return value.type;
}

Duration Compiler::reach_of(const Step& step) const {
  const std::vector<Duration>& reaches = program_.reaches;
  if (const auto* call = std::get_if<step::Call>(&step))
    return std::max(reaches[call->first], reaches[call->second]);
  // The samples' times may be uneven.
  if (const auto* mean = std::get_if<step::Mean>(&step))
    return reaches[mean->of] + mean->cycle->period * (std::ssize(mean->cycle->weights) + 1) * 5 / 4;
  const auto* other = std::get_if<step::Other>(&step);
  if (other == nullptr) return {};
  Duration reach{};
  for (const Reference& each : references_.all) {
    if (each.place == other->reference) reach = std::max(reach, each.reach());
  }
  return reach + Duration(1);
}

Compiler::Operand Compiler::emit(Step step, Type type, std::string unit,
                                 std::optional<Transformer> secondary) {
  program_.looks_back =
      std::max(program_.looks_back, program_.reaches.emplace_back(reach_of(step)));
  program_.steps.push_back(std::move(step));
  return {program_.steps.size() - 1, type, std::move(unit),
          type == Type::truth ? std::nullopt : secondary};
}

Compiler::Operand Compiler::apply(std::string_view function, const Operand& first,
                                  const Operand& second) {
  const Function& found = *find_function(function);
  const bool follows = found.takes == Type::phasor && found.gives == Type::phasor;
  return emit(step::Call{&found, first.slot, second.slot},
              follows ? std::max({Type::number, first.type, second.type}) : found.gives,
              unit_of(found, first.unit, second.unit),
              common_side(first.secondary, second.secondary));
}

std::optional<Compiler::Operand> Compiler::load(const std::string& channel) {
  const std::vector<Channel>& channels = sensor_.schema->channels;
  const auto found = std::ranges::find(channels, channel, &Channel::name);
  if (found == channels.end() || is_bytes(found->field.type)) return std::nullopt;
  step::Load step{.type = found->field.type, .quality = qualities_[found - channels.begin()]};
  for (const Channel& each : std::span(channels.begin(), found)) step.offset += each.field.size;
  Operand value = emit(step, step.type == ChannelType::boolean ? Type::truth : Type::number,
                       unit_label(*found));
  if (value.unit != found->unit && !found->is_scaled()) value.secondary = found->transformer;
  value.is_float32 = step.type == ChannelType::float32;
  return value;
}

Result<Compiler::Operand> Compiler::compile(const Term& term) {
  if (term.kind == Term::Kind::number) return emit(Value(term.number));
  if (term.kind == Term::Kind::name) return compile_name(term);
  if (term.name == "of") return compile_reference(term);
  if (is_among(term.name, {"rms", "mean", "phasor"})) return compile_cycle_call(term);
  if (is_among(term.name, {"zero", "positive", "negative", "power", "angle"}))
    return compile_phasor_call(term);
  return compile_plain_call(term);
}

Result<Compiler::Operand> Compiler::compile_as(Type type, const Term& term) {
  Operand operand = TRY(compile(term));
  if (operand.type <= type) return operand;
  return definition_->fail_at(
      term.place, type == Type::truth ? "this is not true or false; compare it with something"
                                      : "this is a phasor; take its abs, angle, real or imag");
}

Result<Compiler::Operand> Compiler::compile_name(const Term& term) {
  const std::string& name = term.name;
  if (const auto earlier = defined_.find(name); earlier != defined_.end()) return earlier->second;
  if (const auto channel = load(name)) return *channel;
  const auto phasor = [](const Operand& made, const Operand& part) {
    return Operand{made.slot, Type::phasor, part.unit, part.secondary};
  };
  if (auto size = load(name + ".mag"), angle = load(name + ".angle"); size && angle) {
    if (Channel{.unit = angle->unit}.angle_unit() == AngleUnit::none)
      return definition_->fail_at(term.place,
                                  "its angle has no unit; write polar(MAGNITUDE, RADIANS)",
                                  ErrorCode::not_found);
    return phasor(apply("polar", *size, in_radians(*angle)), *size);
  }
  if (const auto real = load(name + ".re"), imaginary = load(name + ".im"); real && imaginary)
    return phasor(apply("+", *real, apply("*", *imaginary, emit(Value(0, 1)))), *real);
  if (name == "pi") return emit(Value(pi));
  if (is_among(name, {"true", "false"})) return emit(Value(name == "true" ? 1 : 0), Type::truth);
  if (const auto mask = flag_named(name); mask && name.find('=') == std::string::npos)
    return emit(step::Flag{*mask}, Type::truth);
  return definition_->fail_at(
      term.place, fmt::format("'{}' has no channel of numbers named '{}'", sensor_.name, name),
      ErrorCode::not_found);
}

Result<> Compiler::check_count(const Term& call, std::initializer_list<std::size_t> counts) const {
  if (std::ranges::count(counts, call.arguments.size()) > 0) return {};
  return definition_->fail_at(call.place, fmt::format("the number of arguments of {} must be {}",
                                                      call.name, fmt::join(counts, " or ")));
}

Result<Compiler::Operand> Compiler::compile_plain_call(const Term& call) {
  const Function* function = find_function(call.name);
  if (function == nullptr) {
    return definition_->fail_at(
        call.place,
        "there is no such function; try rms, mean, phasor, zero, positive, negative, power, angle, "
        "of, pu, abs, real, imag, conj, polar, deg, sqrt, sin, cos, min or max");
  }
  const bool takes_more = is_among(call.name, {"min", "max"}) && call.arguments.size() > 2;
  if (!takes_more) TRY(check_count(call, {function->arguments}));
  Operand result = TRY(compile_as(function->takes, call.arguments[0]));
  bool is_float32 = result.is_float32 && is_among(call.name, {"abs", "neg", "min", "max"});
  if (is_among(call.name, {"sin", "cos", "deg"})) result = in_radians(result);
  if (function->arguments == 1) result = apply(call.name, result);
  for (const Term& term : std::span(call.arguments).subspan(1)) {
    Operand next = TRY(compile_as(function->takes, term));
    if (call.name == "polar") next = in_radians(next);
    is_float32 = is_float32 && next.is_float32;
    if (is_among(call.name, {"<", "<=", ">", ">=", "==", "!="})) {
      result = as_limit_for(next, call.arguments[0], result);
      next = as_limit_for(result, term, next);
    }
    result = apply(call.name, result, next);
  }
  result.is_float32 = is_float32;
  return result;
}

// A product has no unit, so an angle that the expression itself converts is left as it is.
Compiler::Operand Compiler::in_radians(const Operand& angle) {
  if (Channel{.unit = angle.unit}.angle_unit() != AngleUnit::degrees) return angle;
  return apply("*", angle, emit(Value(pi / 180)));
}

// A number that is written out means what it does in a plain threshold.
Compiler::Operand Compiler::as_limit_for(const Operand& other, const Term& term,
                                         const Operand& limit) {
  const bool is_negated = term.kind == Term::Kind::call && term.name == "neg";
  const Term& size = is_negated ? term.arguments[0] : term;
  if (!other.is_float32 || size.kind != Term::Kind::number) return limit;
  return emit(
      Value(reads::limit_for(ChannelType::float32, is_negated ? -size.number : size.number)));
}

Result<Compiler::Operand> Compiler::mean(const Term& call, const Operand& of, double hertz,
                                         bool is_phasor) {
  const auto refuse = [&](const std::string& why) {
    return definition_->fail_at(call.place, fmt::format("'{}' {}", sensor_.name, why),
                                ErrorCode::not_found);
  };
  if (hertz <= 0)
    return refuse(
        "does not say its grid's frequency; give it, as in rms(Va, 50) or phasor(Va, 60)");
  const double size = sensor_.timing.rate / hertz;
  if (size < cycle_size_min || size > cycle_size_max)
    return refuse(fmt::format("has {:.4g} samples in a cycle, and this needs from {} to {}", size,
                              cycle_size_min, cycle_size_max));
  const auto cycle = std::make_shared<const Cycle>(sensor_.timing.rate, hertz);
  program_.samples_kept += cycle->weights.size();
  Operand result = emit(step::Mean{of.slot, cycle, is_phasor},
                        is_phasor ? Type::phasor : Type::number, of.unit, of.secondary);
  if (program_.samples_kept * (program_.looks_back / std::max(cycle->period, Duration(1))) <=
      operations_max)
    return result;
  return definition_->fail_at(call.place, "the expressions take too much work: give fewer means");
}

Result<Compiler::Operand> Compiler::compile_cycle_call(const Term& call) {
  TRY(check_count(call, {1, 2}));
  const Operand signal = TRY(compile(call.arguments[0]));
  // A PMU has done the work.
  if (signal.type == Type::phasor && call.name != "mean")
    return call.name == "rms" ? apply("abs", signal) : signal;
  if (signal.type == Type::phasor) return compile_as(Type::number, call.arguments[0]);
  double hertz = sensor_.installation.nominal_hertz;
  if (const Term& given = call.arguments.back(); call.arguments.size() == 2) {
    if (given.kind != Term::Kind::number)
      return definition_->fail_at(given.place, "this must be the grid's frequency, as a number");
    hertz = given.number;
  }
  if (call.name != "rms") return mean(call, signal, hertz, call.name == "phasor");
  Operand result = apply("sqrt", TRY(mean(call, apply("*", signal, signal), hertz, false)));
  result.unit = signal.unit;
  return result;
}

// These take phasors, and a waveform stands for its own.
Result<Compiler::Operand> Compiler::compile_phasor_call(const Term& call) {
  TRY(call.name == "angle"   ? check_count(call, {1, 2})
      : call.name == "power" ? check_count(call, {2, 6})
                             : check_count(call, {3}));
  Operands phasors;
  for (const Term& term : call.arguments) {
    Operand& each = phasors.emplace_back(TRY(compile(term)));
    if (each.type != Type::phasor)
      each = TRY(mean(term, each, sensor_.installation.nominal_hertz, true));
  }
  const auto against = [&](std::size_t one, std::size_t other) {
    return apply("*", phasors[one], apply("conj", phasors[other]));
  };
  if (call.name == "angle") return apply("arg", phasors.size() == 1 ? phasors[0] : against(0, 1));
  if (call.name == "power") {
    const std::size_t phases = phasors.size() / 2;
    Operand sum = against(0, phases);
    for (std::size_t phase = 1; phase < phases; ++phase)
      sum = apply("+", sum, against(phase, phases + phase));
    sum.unit = phasors[0].unit == "V" && phasors[phases].unit == "A" ? "VA" : "";
    return sum;
  }
  const int sequence = call.name == "zero" ? 0 : call.name == "positive" ? 1 : 2;
  Operand sum = phasors[0];
  for (const int phase : {1, 2})
    sum = apply("+", sum,
                apply("*", phasors[phase], emit(std::polar(1.0, 2 * pi * sequence * phase / 3))));
  return Operand{apply("/", sum, emit(Value(3))).slot, Type::phasor, phasors[0].unit,
                 sum.secondary};
}

Result<Compiler::Operand> Compiler::add_reference(const Sensor& other, const Term& term,
                                                  std::size_t place) {
  Compiler its(dataset_, other, references_);
  its.definition_ = definition_;
  its.is_reference_ = true;
  Operand result = TRY(its.compile(term));
  its.program_.outputs = {result.slot};
  Reference& made = references_.all.emplace_back(Reference{other.id, its.take(), {}, place});
  made.stale_after = period_of(other);
  return result;
}

Result<Compiler::Operand> Compiler::compile_reference(const Term& call) {
  TRY(check_count(call, {2}));
  if (is_reference_) return definition_->fail_at(call.place, "one `of` cannot be inside another");
  if (!references_.by_term.contains(&call)) {
    const Term& name = call.arguments[0];
    const Sensor* other = name.kind == Term::Kind::name ? dataset_.find(name.name) : nullptr;
    if (other == nullptr && name.kind == Term::Kind::name && references_.follows)
      other = last_named(name.name, dataset_);
    const auto& allowed = references_.allowed;
    if (other == nullptr || (allowed && !std::ranges::binary_search(*allowed, other->id)))
      return definition_->fail_at(name.place, "there is no such sensor; give its name in quotes",
                                  ErrorCode::not_found);
    const std::size_t first = references_.all.size();
    const Operand result = TRY(add_reference(*other, call.arguments[1], first));
    references_.by_term[&call] = {first, result.type, result.unit, result.secondary,
                                  result.is_float32};
    std::vector<SensorId> kin;
    if (references_.follows) kin = devices::with_kin(dataset_, {other->id});
    for (const SensorId id : kin) {
      if (id == other->id) continue;
      const Result<Operand> its = add_reference(*dataset_.find(id), call.arguments[1], first);
      if (its && its->type != result.type) references_.all.pop_back();
    }
  }
  const auto& [place, type, unit, secondary, is_float32] = references_.by_term.at(&call);
  Operand value =
      emit(step::Other{place, period_of(sensor_).value_or(Duration::max())}, type, unit, secondary);
  value.is_float32 = is_float32;
  return value;
}

}  // namespace freezeframe::derive
