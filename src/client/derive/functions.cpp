#include "client/derive/functions.h"

#include <algorithm>
#include <array>
#include <numbers>

namespace freezeframe::derive {
namespace {

using enum Type;
using enum Function::Unit;
using V = Value;

constexpr double truth_of(bool holds) { return holds ? 1 : 0; }

constexpr std::array functions{
    Function{"or", 2, truth, truth, none,
             [](V a, V b) -> V { return truth_of(a != 0.0 || b != 0.0); }},
    Function{"and", 2, truth, truth, none,
             [](V a, V b) -> V { return truth_of(a != 0.0 && b != 0.0); }},
    Function{"not", 1, truth, truth, none, [](V a, V) -> V { return truth_of(a == 0.0); }},
    Function{"<", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() < b.real()); }},
    Function{"<=", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() <= b.real()); }},
    Function{">", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() > b.real()); }},
    Function{">=", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() >= b.real()); }},
    Function{"==", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() == b.real()); }},
    Function{"!=", 2, number, truth, none,
             [](V a, V b) -> V { return truth_of(a.real() != b.real()); }},
    Function{"+", 2, phasor, phasor, same, [](V a, V b) -> V { return a + b; }},
    Function{"-", 2, phasor, phasor, same, [](V a, V b) -> V { return a - b; }},
    Function{"*", 2, phasor, phasor, none, [](V a, V b) -> V { return a * b; }},
    Function{"/", 2, phasor, phasor, none, [](V a, V b) -> V { return a / b; }},
    Function{"^", 2, number, number, none,
             [](V a, V b) -> V { return std::pow(a.real(), b.real()); }},
    Function{"neg", 1, phasor, phasor, same, [](V a, V) -> V { return -a; }},
    Function{"abs", 1, phasor, number, same, [](V a, V) -> V { return std::abs(a); }},
    Function{"sqrt", 1, number, number, none, [](V a, V) -> V { return std::sqrt(a.real()); }},
    Function{"sin", 1, number, number, none, [](V a, V) -> V { return std::sin(a.real()); }},
    Function{"cos", 1, number, number, none, [](V a, V) -> V { return std::cos(a.real()); }},
    Function{"min", 2, number, number, same,
             [](V a, V b) -> V { return std::min(a.real(), b.real()); }},
    Function{"max", 2, number, number, same,
             [](V a, V b) -> V { return std::max(a.real(), b.real()); }},
    Function{"real", 1, phasor, number, active, [](V a, V) -> V { return a.real(); }},
    Function{"imag", 1, phasor, number, reactive, [](V a, V) -> V { return a.imag(); }},
    Function{"conj", 1, phasor, phasor, same, [](V a, V) -> V { return std::conj(a); }},
    Function{"arg", 1, phasor, number, radians,
             [](V a, V) -> V { return a == 0.0 ? missing : std::arg(a); }},
    Function{"deg", 1, number, number, degrees,
             [](V a, V) -> V { return a * (180 / std::numbers::pi); }},
    Function{"polar", 2, number, phasor, none,
             [](V a, V b) -> V { return a * std::polar(1.0, b.real()); }},
    Function{"pu", 2, phasor, phasor, none, [](V a, V b) -> V { return a / b; }},
};

}  // namespace

const Function* find_function(std::string_view name) {
  const auto* found = std::ranges::find(functions, name, &Function::name);
  return found != functions.end() ? found : nullptr;
}

Value call(const Function& function, Value first, Value second) {
  if (!is_missing(first) && !is_missing(second)) [[likely]] {
    const Value result = function.apply(first, second);
    return is_missing(result) ? missing : result;
  }
  const Value known = is_missing(first) ? second : first;
  if (function.takes != truth || is_missing(known)) return missing;
  return function.apply(known, 0) == function.apply(known, 1) ? known : missing;
}

}  // namespace freezeframe::derive
