// Telling the alternatives of a variant apart.
#pragma once

#include <variant>

namespace freezeframe {

// Several lambdas as one visitor, for std::visit.
template <class... Lambdas>
struct Overloaded : Lambdas... {
  using Lambdas::operator()...;
};

template <class... Lambdas>
Overloaded(Lambdas...) -> Overloaded<Lambdas...>;

template <class... Kinds, class Variant>
bool is_one_of(const Variant& variant) {
  return (std::holds_alternative<Kinds>(variant) || ...);
}

}  // namespace freezeframe
