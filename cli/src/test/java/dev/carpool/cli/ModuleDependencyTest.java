package dev.carpool.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleDependencyTest {
    private static final List<String> MODULES = List.of(
            "cli",
            "bench",
            "gateway",
            "coordinator",
            "hub",
            "site",
            "engine",
            "planner",
            "sql",
            "protocol",
            "storage",
            "transport",
            "core");
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.carpool");

    @Test
    void dependenciesPointDownTheModuleList() {
        for (int index = 1; index < MODULES.size(); index++) {
            forbidDependencies(MODULES.get(index), MODULES.subList(0, index));
        }
    }

    @Test
    void rolesShareOnlyLowerModules() {
        forbidDependencies("coordinator", List.of("hub", "site", "engine"));
        forbidDependencies("hub", List.of("site", "planner"));
        forbidDependencies("engine", List.of("planner", "protocol"));
    }

    @Test
    void plannerHasNoInputOrOutput() {
        forbidDependencies("planner", List.of("protocol", "storage", "transport"));
    }

    @Test
    void oracleSharesNoQueryCodeWithTheProduct() {
        noClasses()
                .that()
                .resideInAPackage("dev.carpool.bench.oracle..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "dev.carpool.planner..",
                        "dev.carpool.sql..",
                        "dev.carpool.storage..",
                        "dev.carpool.core.aggregate..")
                .allowEmptyShould(true)
                .check(CLASSES);
    }

    private static void forbidDependencies(String module, List<String> others) {
        noClasses()
                .that()
                .resideInAPackage("dev.carpool." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(others.stream()
                        .map(other -> "dev.carpool." + other + "..")
                        .toArray(String[]::new))
                .check(CLASSES);
    }
}
