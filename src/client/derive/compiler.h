// Turns definitions into a program for one sensor: finds its channels, and checks types and units.
#pragma once

#include "client/derive/expression.h"
#include "client/derive/program.h"

namespace freezeframe::derive {

// What all the programs of one read refer to. Each `of(...)` in its text is there once.
struct References {
  std::vector<Reference> all;
  struct Known {
    std::size_t place = 0;
    Type type = Type::number;
    std::string unit;
    std::optional<Transformer> secondary;
    bool is_float32 = false;
  };
  std::map<const Term*, Known> by_term;
  std::optional<std::vector<SensorId>> allowed;  // As `ReadOptions::referable`.
  // A name that no sensor has stands for the last that had it. And a sensor stands for its device,
  // whichever of that one's sensors has reported last.
  bool follows = false;
};

class Compiler {
 public:
  // The arguments must outlive it.
  Compiler(const Dataset& dataset, const Sensor& sensor, References& references)
      : dataset_(dataset),
        sensor_(sensor),
        references_(references),
        qualities_(qualities_of(*sensor.schema)) {}

  // Adds its channel, or a phasor's two. Later definitions may use it. If it does not fit this
  // sensor, the program is left as it was.
  Result<Type> add(const Definition& definition);

  Program take() { return std::move(program_); }

 private:
  struct Operand {
    step::Slot slot = 0;
    Type type = Type::number;
    std::string unit;
    std::optional<Transformer> secondary;  // If it is made of values on that side of one.
    bool is_float32 = false;  // Its every value is that of such a channel, but for its sign.
  };
  using Operands = std::vector<Operand>;

  Result<Type> add_outputs(const Definition& definition);
  Duration reach_of(const Step& step) const;
  Operand emit(Step step, Type type = Type::number, std::string unit = {},
               std::optional<Transformer> secondary = {});
  Operand apply(std::string_view function, const Operand& first, const Operand& second);
  Operand apply(std::string_view function, const Operand& only) {
    return apply(function, only, only);
  }
  std::optional<Operand> load(const std::string& channel);
  Result<Operand> compile(const Term& term);
  Result<Operand> compile_name(const Term& term);
  Result<Operand> compile_plain_call(const Term& call);
  Operand as_limit_for(const Operand& other, const Term& term, const Operand& limit);
  Result<Operand> compile_cycle_call(const Term& call);
  Result<Operand> compile_phasor_call(const Term& call);
  Result<Operand> compile_reference(const Term& call);
  Result<Operand> add_reference(const Sensor& other, const Term& term, std::size_t place);
  Operand in_radians(const Operand& angle);
  Result<Operand> compile_as(Type type, const Term& term);
  Result<Operand> mean(const Term& call, const Operand& of, double hertz, bool is_phasor);
  Result<> check_count(const Term& call, std::initializer_list<std::size_t> counts) const;

  const Dataset& dataset_;
  const Sensor& sensor_;
  References& references_;
  const std::vector<Quality> qualities_;
  const Definition* definition_ = nullptr;  // That is being added.
  bool is_reference_ = false;
  std::map<std::string, Operand> defined_;
  Program program_;
};

}  // namespace freezeframe::derive
