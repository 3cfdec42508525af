#include "command.h"

namespace freezeframe {

Command::Command(Section section, const char* name, const char* summary, const char* example,
                 Action (*define)(CLI::App&))
    : section(section), name(name), summary(summary), example(example), define(define) {
  all().push_back(this);
}

std::vector<const Command*>& Command::all() {
  static std::vector<const Command*> commands;
  return commands;
}

void add_cluster_option(CLI::App& app, std::string& file) {
  app.add_option("--cluster", file, "The cluster file, as written by `local up` or `init`")
      ->type_name("FILE")
      ->envname("FREEZEFRAME_CLUSTER")
      ->required();
}

CLI::Option* take_as_typed(CLI::Option* list) {
  constexpr int any_number = CLI::detail::expected_max_vector_size;
  return list->expected(any_number, any_number)->take_all()->allow_extra_args(false);
}

void add_dataset_option(CLI::App& app, std::string& name) {
  name = "live";
  app.add_option("--dataset", name, "The dataset")->type_name("NAME")->capture_default_str();
}

}  // namespace freezeframe
